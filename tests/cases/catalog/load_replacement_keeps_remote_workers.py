# A restart with an edited --load file also stops the workers that the program has spawned on other
# nodes, so that a rolling restart leaves no worker with the old code.
# The control spawns both workers on the program's node.
# case: timeout=90 severity=3
import atexit

from harness import (IS_CONTROL, TEMPORARY_DIRECTORY, ALATE, Cluster, NodeGroup, check_equal,
                     write_file)

VERSIONS_SOURCE = "(begin (sleep 1) (map (lambda (pid) (call pid 'version)) (group-members 'pool)))"


def write_program(version: int) -> object:
    return write_file("pool.scm", f"""
      (define (serve-calls)
        (group-join! 'pool)
        (let loop () (recv (('call from _) (reply from {version}))) (loop)))
      (spawn serve-calls)
      (spawn '{"c0" if IS_CONTROL else "a0"} serve-calls)""")


cluster = Cluster("ab")
group = NodeGroup([ALATE], TEMPORARY_DIRECTORY / "c")
atexit.register(group.close)
group.start_nodes(1, cluster._ports["b"] + 1, "--name-prefix=c", "--machine=c", "--threads=2",
                  "--join", cluster._get_addresses("ab"), f"--load={write_program(1)}")
client = cluster.connect_client()
check_equal("the versions before the restart", "(1 1)", client.evaluate_source(VERSIONS_SOURCE))

write_program(2)
cluster.drain_node("c0")
group.restart_node("c0")
for node in ("a0", "b0"):
    cluster.drain_node(node)
    cluster.restart_node(node)
check_equal("the versions after the restart", "(2 2)", client.evaluate_source(VERSIONS_SOURCE))
