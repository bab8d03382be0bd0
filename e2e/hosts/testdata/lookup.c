// lookup NAME [TIMES] resolves a name through the C library, and prints its address and the median time in microseconds.
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static double now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}

static int rising(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

int main(int argc, char **argv) {
	int times = argc > 2 ? atoi(argv[2]) : 1;
	double *took = calloc(times, sizeof *took);
	char address[64];
	for (int i = 0; i < times; i++) {
		struct addrinfo hints = {.ai_socktype = SOCK_STREAM}, *found;
		double began = now();
		int failure = getaddrinfo(argv[1], NULL, &hints, &found);
		took[i] = now() - began;
		if (failure) {
			puts(failure == EAI_AGAIN ? "temporary failure" : "no such name");
			return 1;
		}
		getnameinfo(found->ai_addr, found->ai_addrlen, address, sizeof address, NULL, 0, NI_NUMERICHOST);
		freeaddrinfo(found);
	}
	qsort(took, times, sizeof *took, rising);
	printf("%s %.0f\n", address, took[times / 2]);
}
