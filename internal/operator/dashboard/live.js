// Reloads the page every second, and swaps in only what changed, so lists keep their scroll positions.
// The server has escaped every name, and keyboard focus stays on its link.
const patience = 5000;
let watchdog;

// A page that is not renewed in time says so, whether its request has failed or still hangs.
function setLost(lost) {
  document.getElementById("lost").hidden = !lost;
  clearTimeout(watchdog);
  if (!lost) watchdog = setTimeout(setLost, patience, true);
}

function patch(shown, fresh) {
  if (shown.isEqualNode(fresh)) return;
  if (!shown.cloneNode(false).isEqualNode(fresh.cloneNode(false))) return shown.replaceWith(fresh);
  const old = [...shown.childNodes], next = [...fresh.childNodes];
  next.forEach((node, i) => i < old.length ? patch(old[i], node) : shown.append(node));
  old.slice(next.length).forEach(node => node.remove());
}

async function refresh() {
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(3 * patience) });
    if (!response.ok) throw new Error(response.statusText);
    const fresh = new DOMParser().parseFromString(await response.text(), "text/html").querySelector("main");
    const main = document.querySelector("main");
    const focused = main.contains(document.activeElement) && document.activeElement.getAttribute("href");
    const section = focused && document.activeElement.closest("section").id;
    patch(main, fresh);
    if (focused && document.activeElement.getAttribute("href") !== focused) {
      document.querySelector(`#${section} a[href="${CSS.escape(focused)}"]`)?.focus({ preventScroll: true });
    }
    setLost(false);
  } catch {
    setLost(true);
  }
}

async function loop() {
  if (!document.hidden) await refresh();
  setTimeout(loop, 1000);
}
setLost(false);
setTimeout(loop, 500);
