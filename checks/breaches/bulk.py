"""Thousands of calls at once."""

import asyncio
import json
import re


def many(c, party, path, bodies, links=200):
    """Makes the calls side by side, repeats those that may be retried, and returns the answers in order."""
    token, (host, port) = c.setting(f"clients/{party}.toml", "token"), c.api_at[party][0].split(":")
    head = f"POST /v1/{path} HTTP/1.1\r\nhost: {host}\r\nauthorization: Bearer {token}\r\n"
    work, answers = enumerate(bodies), {}

    async def one_link():
        reader, writer = await asyncio.open_connection(host, int(port), ssl=c.tls)
        for place, body in work:
            data = json.dumps(body)
            for _ in range(300):
                writer.write((f"{head}content-length: {len(data)}\r\n\r\n{data}").encode())
                length = re.search(rb"content-length: (\d+)", await reader.readuntil(b"\r\n\r\n"), re.IGNORECASE)
                answers[place] = json.loads(await reader.readexactly(int(length.group(1))))
                if not answers[place].get("error", {}).get("retryable"):
                    break
                await asyncio.sleep(0.2)
            assert "error" not in answers[place], answers[place]
        writer.close()

    async def all_links():
        await asyncio.gather(*[one_link() for _ in range(min(links, len(bodies)))])

    asyncio.run(all_links())
    return [answers[place] for place in sorted(answers)]
