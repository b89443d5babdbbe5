"""Listens at every port that a job may have used on this host, and never says anything."""

import signal
import socket

import network

if __name__ == "__main__":
    listeners = [socket.create_server(("", port), backlog=4096)
                 for port in (7000, *network.PORT_RANGE)]
    print("listening", flush=True)
    signal.pause()
