"""A TCP relay on every link between two nodes, so that links can be cut or slowed in either direction."""

import asyncio
import ctypes
import multiprocessing
import signal

from world import LOOPBACK, NODES

PR_SET_PDEATHSIG = 1


def _slot(source, target):
    return NODES.index(source) * len(NODES) + NODES.index(target)


class Relays:
    """`routes` lists (port to listen on, dialling node, dialled node, its real port)."""

    def __init__(self, routes):
        context = multiprocessing.get_context("spawn")
        self.cuts, self.delays = (context.RawArray("i", len(NODES) ** 2) for _ in range(2))
        self.process = context.Process(target=_serve, args=(routes, self.cuts, self.delays), daemon=True)
        self.process.start()

    def cut(self, source, target, change=1):
        """Holds back all bytes from `source` to `target`. Nothing is reset: it is just silence."""
        self.cuts[_slot(source, target)] += change

    def delay(self, source, target, ms):
        """Holds each piece of up to 64 KiB for so long, so that the link is both late and narrow."""
        self.delays[_slot(source, target)] = ms

    def close(self):
        self.process.kill()


def _serve(routes, cuts, delays):
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)

    async def pump(reader, writer, slot):
        try:
            while True:
                data = await reader.read(1 << 16)
                if delays[slot]:
                    await asyncio.sleep(delays[slot] / 1000)
                while cuts[slot]:
                    await asyncio.sleep(0.02)
                if not data:
                    break
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        writer.close()

    def handler(source, target, port):
        async def handle(reader, writer):
            try:
                far_reader, far_writer = await asyncio.open_connection(LOOPBACK, port)
            except OSError:
                return writer.close()
            await asyncio.gather(
                pump(reader, far_writer, _slot(source, target)),
                pump(far_reader, writer, _slot(target, source)),
            )

        return handle

    async def main():
        servers = [await asyncio.start_server(handler(*route), LOOPBACK, port) for port, *route in routes]
        await asyncio.gather(*(server.serve_forever() for server in servers))

    asyncio.run(main())
