# 978: six tabs of the demo starved each other

The demo speaks plain HTTP, so browsers use HTTP/1.1 and share six connections among all tabs. Each tab kept one for its stream of updates, and the sixth left none for any call.

| option | verdict |
| --- | --- |
| HTTP/2 | Browsers want TLS for it, and the demo exists to avoid a certificate's warning |
| Hidden tabs close their streams | Five parties are best watched in windows side by side, and none of those is hidden |
| A WebSocket, or a shared worker | A second transport, for the demo alone. The worker would still hold five streams for five parties |
| Over HTTP/1, take one batch and hang up | Chosen. A stream's first batch comes at once, so no connection is held. It also serves a participant behind a proxy that speaks HTTP/1 |

It costs four short connections a second for each tab, and up to 250 ms of delay, on pages that redraw every 500 ms. A participant's own console speaks HTTP/2, and keeps its stream.

`more_tabs_than_a_browser_has_connections_all_stay_live` shows it.
