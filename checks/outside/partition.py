"""Partitions without privileges: nodes listen behind relays of ours, which hold back whatever would cross the cut."""

import asyncio
import contextlib
import os
import re
import socket
from pathlib import Path


class Partition:
    def __init__(self, net):
        self.net, self.servers = net, []
        self.side, self.neutral = set(), set()
        self.diallers = {}  # By source port and port dialled: a node's name, or None for anyone else.
        self.looking = asyncio.Lock()

    async def stand_before(self, name):
        """Takes over the node's public ports, and moves the node to the same ports of another loopback address."""
        node = self.net.nodes[name]
        path, ports = self.net.folder / node["command"][-1], set(node["ports"]) - {node["metrics_port"]}
        config = path.read_text()
        for port in ports:
            config = re.sub(rf'(?m)^(\w+ = )"127.0.0.1:{port}"', rf'\1"127.0.0.9:{port}"', config)
            relay = lambda *link, port=port: self.relay(name, port, *link)
            self.servers.append(await asyncio.start_server(relay, "127.0.0.1", port, backlog=1024))
        path.write_text(config)

    async def relay(self, name, port, reader, writer):
        link = writer.get_extra_info("peername")[1], port
        self.diallers.pop(link, None)

        async def pump(source, sink):
            with contextlib.suppress(OSError), contextlib.closing(sink):
                while data := await source.read(2**16):
                    while self.side and await self.crosses(link, name):
                        await asyncio.sleep(0.1)
                    sink.write(data)
                    await sink.drain()

        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            answers, calls = await asyncio.open_connection("127.0.0.9", port, family=socket.AF_INET)
            await asyncio.gather(pump(reader, calls), pump(answers, writer))

    async def crosses(self, link, name):
        if link not in self.diallers:
            async with self.looking:
                if link not in self.diallers:
                    self.diallers |= {link: None} | await asyncio.to_thread(self.find_diallers)
        dialler = self.diallers.get(link)
        return dialler and self.cuts(dialler, name)

    def cuts(self, one, other):
        return self.side and (one in self.side) != (other in self.side) and not self.neutral & {one, other}

    def find_diallers(self):
        owners = {}
        for name, process in list(self.net.processes.items()):
            for descriptor in Path(f"/proc/{process.pid}/fd").glob("*"):
                with contextlib.suppress(OSError):
                    owners[os.readlink(descriptor)] = name
        rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
        links = ((int(row[1][-4:], 16), int(row[2][-4:], 16), owners.get(f"socket:[{row[9]}]")) for row in rows)
        return {(source, target): owner for source, target, owner in links if owner}

    @contextlib.asynccontextmanager
    async def cut(self, side, neutral=()):
        """Cuts these nodes off from all others but the neutral ones. Clients and the ledger still reach everyone."""
        self.diallers |= await asyncio.to_thread(self.find_diallers)
        assert any(self.diallers.values()), "we cannot see whose sockets are whose, so nothing would be cut"
        self.side, self.neutral = set(side), set(neutral)
        try:
            yield
        finally:
            self.side = set()
