"""Asks a process for its health and its metrics."""
import re
import urllib.error
import urllib.request

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get(address: str, path: str) -> tuple[int, str]:
    """The status and the body. The status is 0 if there is no answer."""
    try:
        with DIRECT.open(f"http://{address}{path}", timeout=10) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return 0, ""


def values(addresses: list[str], metric: str, name: str) -> list[float]:
    """The value of each series of this metric that is about the named job."""
    pages = "".join(get(address, "/metrics")[1] for address in addresses)
    return [float(it) for it in re.findall(rf'^{metric}\{{[^}}]*\bname="{name}"[^}}]*\}} (\S+)$', pages, re.MULTILINE)]
