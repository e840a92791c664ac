"""What the cases about users share: the command line and HTTP, each with a user's name and password and no certificate."""
import base64
import contextlib
import http.client
import subprocess
import sys
from typing import Any

from harness import TAGLINE, no_scene
from secured import PASSWORD, SecuredSite

IS_CONTROL = sys.argv[1:] == ["control"]


class UserSite(SecuredSite):
    def command_of(self, user: str, *args: Any, at: Any = None) -> Any:
        return [TAGLINE, *map(str, args), "--cluster", at or self.addresses, "--tls", str(self.folder / "pki"), "--user", user]

    def run_as(self, user: str, *args: Any, at: Any = None, seconds: float = 40) -> Any:
        """Gives whether the command succeeded, and all that it printed."""
        try:
            done = subprocess.run(self.command_of(user, *args, at=at), env=self.env | {"TAGLINE_PASSWORD": PASSWORD}, timeout=seconds,
                                  stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
        except subprocess.TimeoutExpired:
            return False, "no answer"
        return done.returncode == 0, done.stdout.decode(errors="replace").strip()

    def must_as(self, user: str, *args: Any) -> Any:
        succeeded, said = self.run_as(user, *args)
        return said if succeeded else no_scene(f"tagline {' '.join(map(str, args))}, as {user}: {said}")

    def get_as(self, user: str, path: Any, node: int = 1) -> Any:
        """Gives the status and the body of an HTTP answer."""
        login = base64.b64encode(f"{user}:{PASSWORD}".encode()).decode()
        with contextlib.closing(http.client.HTTPSConnection("127.0.0.1", self.port + node, context=self.context, timeout=20)) as web:
            web.request("GET", path, headers={"Authorization": f"Basic {login}"})
            answer = web.getresponse()
            return answer.status, answer.read().decode()
