"""Keeps machines in step: barriers with deadlines, which the first machine hosts.

A machine brings a note to a meeting and leaves with the list of those who were there. Nothing
that is sent is ever run. Those who missed one meeting are not awaited at the next, but may come.
"""

import hmac
import json
import socket
import socketserver
import threading
import time

CONNECT_TIMEOUT_S = 5
# More than one side of an even split, which arrives long before the other.
QUORUM = 0.7


class HostLost(Exception):
    pass


class Meeting:
    def __init__(self):
        self.notes = {}
        self.answer = None
        self.has_ended = threading.Event()


class Reception(socketserver.StreamRequestHandler):
    timeout = 30

    def handle(self):
        try:
            visitor = json.loads(self.rfile.readline(1 << 16))
            if hmac.compare_digest(visitor["series"], self.server.series):
                meeting = self.server.sign_in(visitor["meeting"], visitor["index"], visitor["note"])
                meeting.has_ended.wait()
                self.wfile.write(meeting.answer)
        except (OSError, ValueError, KeyError, TypeError):
            pass  # A machine of this series calls again, and a stranger is owed nothing.


class Host(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 4096

    def __init__(self, port, series, index, machines, grace_s):
        super().__init__(("", port), Reception)
        self.series = series
        self.index = index
        self.awaited = set(machines)
        self.grace_s = grace_s
        self.meetings = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def sign_in(self, name, index, note):
        meeting = self.meetings.setdefault(name, Meeting())
        meeting.notes[index] = note
        return meeting

    def meet(self, name, note, patience_s, working=()):
        """Waits that long, or only the grace once most of `working` have come.

        Returns the notes of those who came, by index. The others get only the host's note.
        """
        meeting = self.sign_in(name, self.index, note)
        deadline = time.monotonic() + patience_s
        while not self.awaited <= set(meeting.notes) and time.monotonic() < deadline:
            if working and len(set(meeting.notes) & set(working)) >= QUORUM * len(working):
                deadline = min(deadline, time.monotonic() + self.grace_s)
            time.sleep(0.02)
        notes = dict(sorted(meeting.notes.copy().items()))
        self.awaited = set(notes)
        meeting.answer = json.dumps({"present": list(notes), "note": note}).encode() + b"\n"
        meeting.has_ended.set()
        return notes

    def excuse(self, machines):
        self.awaited -= set(machines)

    def see_off(self):
        """The last answers are on their way, and the threads that send them die with this one."""
        time.sleep(0.5 + len(self.awaited) / 500)


class Guest:
    def __init__(self, address, series, index, grace_s):
        self.address = address
        self.series = series
        self.index = index
        self.grace_s = grace_s

    def meet(self, name, note, patience_s, working=()):
        """As Host.meet, but every note except the host's is None."""
        greeting = {"series": self.series, "meeting": name, "index": self.index, "note": note}
        deadline = time.monotonic() + patience_s + 2 * self.grace_s
        while time.monotonic() < deadline:
            try:
                answer = self.call(greeting, deadline)
            except (OSError, ValueError):
                time.sleep(0.5)
                continue
            return dict.fromkeys(answer["present"]) | {answer["present"][0]: answer["note"]}
        raise HostLost(f"{self.address[0]} did not hold the meeting '{name}' in time")

    def call(self, greeting, deadline):
        with socket.create_connection(self.address, CONNECT_TIMEOUT_S) as connection:
            connection.sendall(json.dumps(greeting).encode() + b"\n")
            connection.settimeout(max(0.1, deadline - time.monotonic()))
            return json.loads(connection.makefile().readline())

    def excuse(self, machines):
        """Only the host awaits anyone."""

    def see_off(self):
        """Only the host has answers to send."""
