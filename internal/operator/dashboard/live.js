// Reloads the page every second, and swaps in the sections that changed.
// The server has escaped every name, and keyboard focus stays on its link.
const patience = 5000;
let watchdog;

// A page that is not renewed in time says so, whether its request has failed or still hangs.
function setLost(lost) {
  document.getElementById("lost").hidden = !lost;
  clearTimeout(watchdog);
  if (!lost) watchdog = setTimeout(setLost, patience, true);
}

async function refresh() {
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(3 * patience) });
    if (!response.ok) throw new Error(response.statusText);
    const fresh = new DOMParser().parseFromString(await response.text(), "text/html").querySelector("main");
    const main = document.querySelector("main");
    const focused = main.contains(document.activeElement) && document.activeElement.getAttribute("href");
    const section = focused && document.activeElement.closest("section").id;
    if (fresh.children.length !== main.children.length) {
      main.replaceWith(fresh);
    } else {
      [...fresh.children].forEach((next, i) => main.children[i].isEqualNode(next) || main.children[i].replaceWith(next));
    }
    if (focused && document.activeElement === document.body) {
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
