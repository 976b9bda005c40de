"""Order, duplicates, gaps, acknowledgements and structural equality of messages."""

import math
from dataclasses import dataclass

from checkers.deadlines import find_report_deadline, is_relayed
from checkers.reachability import RECOVERY_TIMEOUT, REPORT_TIMEOUT, find_fatal_faults
from history import SEND_OPERATIONS, Actor, group_by


@dataclass
class Stream:
    """The messages of one sender. `sends` is keyed by sequence number."""

    sender: Actor
    receiver: Actor | None
    sends: dict
    receipts: list

    def find_lost_sends(self):
        received = {receipt["sequence"] for receipt in self.receipts}
        return {sequence: send for sequence, send in self.sends.items()
                if not send.error and sequence not in received}

    def match_receipts(self):
        return [(self.sends[receipt["sequence"]], receipt) for receipt in self.receipts
                if receipt["sequence"] in self.sends]

    def get_close_time(self):
        """Returns a time before which every delivered message has been recorded."""
        closes = self.receiver.select_events("close") if self.receiver else []
        return closes[0]["empty_time"] if closes else -math.inf


def find_streams(history):
    receipts = group_by(history.select_events("receive"), lambda event: event["sender"])
    sends_by_actor = group_by(history.select_operations(*SEND_OPERATIONS), lambda send: send.actor)
    return [Stream(sender, history.actors.get(sends[0].arguments["target"]),
                   {send.arguments["sequence"]: send for send in sends}, receipts[sender.name])
            for sender, sends in sends_by_actor.items()]


def check_order(history):
    for stream in find_streams(history):
        for previous, receipt in zip(stream.receipts, stream.receipts[1:]):
            if receipt["sequence"] <= previous["sequence"]:
                yield f"duplicated or reordered: {receipt} follows {previous['sequence']}"


def check_failed_sends(history):
    for stream in find_streams(history):
        for receipt in stream.receipts:
            send = stream.sends.get(receipt["sequence"])
            if not send:
                yield f"received but never sent: {receipt}"
            elif send.outcome == "not-applied" or (
                    send.error == "node-down" and send.name in ("send", "try-send")):
                yield f"received although reported as not sent: {send}"


def check_gaps(history):
    """Between a lost message and the next one that arrives, the sender gets an error."""
    for stream in find_streams(history):
        received = {receipt["sequence"] for receipt in stream.receipts}
        unreported_send = None
        for sequence, send in sorted(stream.sends.items()):
            if sequence in received and unreported_send:
                yield f"message {sequence} arrived after the unreported loss of {unreported_send}"
            is_lost = sequence not in received and not send.error
            unreported_send = (unreported_send or send) if is_lost else None


def was_receiver_killed_before(history, stream, time):
    receiver = stream.receiver
    kills = find_fatal_faults(history, receiver) if receiver and not receiver.has_ended else []
    killed_nodes = {node for fault in kills for node in fault.nodes
                    if receiver.events[0]["time"] + history.clock_error < fault.start
                    and fault.active_start + history.clock_error < time}
    return kills and killed_nodes >= history.find_possible_nodes(receiver, math.inf, time)


def was_receiver_unreachable(history, stream, send, wait):
    """Whether a fault from before `send` lasted until `wait` had to report it."""
    receiver = stream.receiver
    if (send.arguments["peer"] == history.get_own_client(send.actor)  # Its messages wait for it.
            or receiver and receiver.has_ended and receiver.last_time < send.end):
        return False
    return any((find_report_deadline(history, send, fault) or math.inf) < wait.end
               for fault in history.find_faults(send.start, send.start)
               if fault.active_start + history.clock_error < send.start
               and not is_relayed(history, fault))


def find_delivery_deadline(history, send):
    """A message to the sender's own client waits, with no error, while that is unreachable."""
    deadline = send.end + REPORT_TIMEOUT
    client = history.get_own_client(send.actor)
    if send.arguments["peer"] == client:
        for fault in sorted(history.find_faults(send.start - RECOVERY_TIMEOUT, math.inf),
                            key=lambda fault: fault.start):
            if fault.start < deadline and fault.separates_nodes(send.node, client):
                deadline = max(deadline, fault.end + RECOVERY_TIMEOUT)
    return deadline


def check_silent_losses(history):
    """The loss of a sender's last `send` raises in the `recv` that follows it."""
    for stream in find_streams(history):
        wait = stream.sender.operations[-1]
        send = stream.find_lost_sends().get(max(stream.sends))
        if wait.name != "await-loss" or wait.error or not send or send.name != "send":
            continue
        if (find_delivery_deadline(history, send) < stream.get_close_time()
                or was_receiver_killed_before(history, stream, send.start)
                or was_receiver_unreachable(history, stream, send, wait)):
            yield f"lost with no report: {send}"


def check_acknowledgements(history):
    for stream in find_streams(history):
        close_time = stream.get_close_time()
        for send in stream.find_lost_sends().values():
            if send.name == "call" or (send.name == "send/ack"
                                       and send.end + history.clock_error < close_time):
                yield f"acknowledged but never received: {send}"
        for send, receipt in stream.match_receipts():
            if send.error:
                continue
            if send.name == "send/ack" and send.end + history.clock_error < receipt["empty_time"]:
                yield f"acknowledged before it was in the mailbox: {send}"
            if send.name == "call" and send.result != receipt["sequence"]:
                yield f"got the reply to another call: {send}"


def check_equality(history):
    for stream in find_streams(history):
        for send, receipt in stream.match_receipts():
            if send.arguments["fingerprint"] != receipt["fingerprint"]:
                yield f"received on {receipt['node']} with another fingerprint: {send}"
