"""Looks a group up after the failure of one of two machines."""

import contextlib

from harness import IS_CONTROL, Cluster, check_equal


def check_lookup_after_failure(machine: str, is_power_loss: bool) -> None:
    """The group's only member is on the other machine. The control drains and stops `machine`.

    Machine a has the only vote, so after its failure only the reachable members can be listed.
    """
    survivor = "ab".replace(machine, "")
    cluster = Cluster("ab", has_namespaces=True)
    client = cluster.connect_client()
    client.run_setup(f"""
      (define parent (self))
      (define (count-members)
        (list (guard (error ((node-down-error? error) 'node-down))
                (length (group-members 'pricers)))
              (length (group-members 'pricers 'reachable))))
      (spawn '{survivor}0 (lambda () (group-join! 'pricers) (send parent 'joined) (recv)))
      (recv)""")
    if IS_CONTROL:
        cluster.drain_node(f"{machine}0")
        cluster.stop_machines(machine)
    partition = cluster.partition_hosts(machine, survivor + "x")
    with partition if is_power_loss else contextlib.nullcontext():
        if not IS_CONTROL:
            cluster.kill_machines(machine)
        counts = "(node-down 1)" if machine == "a" and not IS_CONTROL else "(1 1)"
        check_equal("the member counts on the client and the server", f"({counts} {counts})",
                    client.evaluate_source(f"""
          (begin (sleep 6) (list (count-members) (run-on-node '{survivor}0 count-members)))"""))
