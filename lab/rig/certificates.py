"""Certificates, made by `pageferry certs`."""

import subprocess


def tls_settings(folder, stem, table="tls"):
    """The settings that use the certificate `stem` in `folder`."""
    files = {"ca": "ca.crt", "certificate": f"{stem}.crt", "key": f"{stem}.key"}
    return {f"{table}.{key}": folder / file for key, file in files.items()}


class Authority:
    """A CA in `folder`, which is made if it is not there."""

    def __init__(self, programs, folder):
        self._program, self.folder = programs / "pageferry", folder
        if not (folder / "ca.crt").exists():
            folder.mkdir(exist_ok=True)
            self._certs("ca")

    def _certs(self, *arguments):
        command = [self._program, "certs", *arguments, "--dir", self.folder]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def issue(self, kind, name, also=(), table="tls"):
        """Returns the settings that use the certificate of a host, an operator or a planner."""
        stem = name if kind == "host" else f"{name}.{kind}"
        if not (self.folder / f"{stem}.crt").exists():
            self._certs(kind, name, *(word for other in also for word in ("--also", other)))
        return tls_settings(self.folder, stem, table)
