"""Partitions without privileges: nodes listen behind relays of ours, which hold back whatever would cross the cut.

The relays have a process of their own, since behind a storm of retries they would delay every message of consensus.
"""

import asyncio
import contextlib
import json
import os
import re
import subprocess
import sys
from pathlib import Path

PUBLIC, HIDDEN = "127.0.0.1", "127.0.0.9"


class Partition:
    def __init__(self, net, names):
        """Takes over these nodes' ports, and moves the nodes to the same ports of another loopback address."""
        owners = {}
        for name in names:
            node = net.nodes[name]
            path = net.folder / node["command"][-1]
            for port in set(node["ports"]) - {node["metrics_port"]}:
                path.write_text(re.sub(rf'(?m)^(\w+ = )"{PUBLIC}:{port}"', rf'\1"{HIDDEN}:{port}"', path.read_text()))
                owners[port] = name
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
        self.relays = subprocess.Popen([sys.executable, __file__, json.dumps(owners)], **pipes)  # It ends with us.
        self.relays.stdout.readline()

    @contextlib.contextmanager
    def cut(self, side, neutral=()):
        """Cuts these nodes off from all others but the neutral ones. Clients and the ledger still reach everyone."""
        print(json.dumps([side, neutral]), file=self.relays.stdin)
        try:
            yield
        finally:
            print("[[], []]", file=self.relays.stdin)


class Relays:
    def __init__(self):
        self.side, self.neutral = set(), set()
        self.diallers = {}  # By source port and port dialled: a node's name, or None for anyone else.
        self.looking, self.unknown = asyncio.Lock(), set()

    async def serve(self, owners):
        for port, name in owners.items():
            relay = lambda *link, name=name, port=int(port): self.relay(name, port, *link)
            await asyncio.start_server(relay, PUBLIC, port, backlog=1024)
        print("listening", flush=True)
        while line := await asyncio.to_thread(sys.stdin.readline):
            self.side, self.neutral = map(set, json.loads(line))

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
            answers, calls = await asyncio.open_connection(HIDDEN, port)
            await asyncio.gather(pump(reader, calls), pump(answers, writer))

    async def crosses(self, link, name):
        """One search answers every link that waits. With one each, those that had timed out would hold up the rest."""
        if name in self.neutral:
            return False
        if link not in self.diallers:
            self.unknown.add(link)
            async with self.looking:
                if link not in self.diallers:
                    asked, self.unknown = self.unknown, set()
                    self.diallers |= dict.fromkeys(asked) | await asyncio.to_thread(find_diallers)
        dialler = self.diallers.get(link)
        return dialler and (dialler in self.side) != (name in self.side) and dialler not in self.neutral


def find_diallers():
    """The nodes are our siblings, and each was started with `NAME/config.toml`."""
    owners = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"PPid:\t{os.getppid()}\n" not in (process / "status").read_text():
                continue
            for name in re.findall(r"(\w+)/config.toml", (process / "cmdline").read_text()):
                for descriptor in (process / "fd").iterdir():
                    with contextlib.suppress(FileNotFoundError):
                        owners[os.readlink(descriptor)] = name
    if not owners:  # The ledger at least is always running. A partition that cuts nothing must not pass for one.
        os._exit(1)
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    links = ((int(row[1][-4:], 16), int(row[2][-4:], 16), owners.get(f"socket:[{row[9]}]")) for row in rows)
    return {(source, target): owner for source, target, owner in links if owner}


if __name__ == "__main__":
    asyncio.run(Relays().serve(json.loads(sys.argv[1])))
