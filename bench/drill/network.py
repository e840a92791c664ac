"""Faults of the network, as rules of nftables.

Packets are dropped where they arrive. The sender's own stack would tell TCP of a drop, which a real network does not.
"""

import socket
import subprocess

from plan import NETWORK

TABLE = "table ip tagline_drill"


def missed_hosts(step, options):
    """The other machines whose packets this one loses."""
    _, missed_by_victim, missing_victim = NETWORK[step.fault]
    groups = {"servers": options.servers, "senders": options.senders, "all": options.servers + options.senders, None: []}
    victims = [options.servers[number - 1] for number in step.machines]
    if options.me in victims:
        hosts = groups[missed_by_victim]
    else:
        hosts = victims if options.me in groups[missing_victim] else []
    return [host for host in hosts if host != options.me]


def set_fault(step, options, is_on):
    if not (hosts := missed_hosts(step, options)):
        return
    rules = f"{TABLE}\ndelete {TABLE}\n"
    if is_on:
        percent = NETWORK[step.fault][0]
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        rule = f"ip saddr {{ {', '.join(map(socket.gethostbyname, hosts))} }} {chance} drop"
        rules += f"{TABLE} {{\nchain arriving {{ type filter hook input priority 0; {rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
