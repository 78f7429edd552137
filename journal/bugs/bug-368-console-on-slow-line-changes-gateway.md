# Bug 368: on a line that is slow as a whole, the console changed gateways and froze

- **Found by** a model that tested the clients' choice of paths.
- **Cause and fix.** See [bug 363](bug-363-slow-line-freezes-at-change-of-gateway.md), which has the tests and the figures.
