# In a partition in which no node reaches both sides, the minority confirms no join and answers no
# lookup, and the majority does both.
# case: severity=3
from harness import Cluster, check_equal

cluster = Cluster(has_namespaces=True)
minority_client = cluster.connect_client()
majority_client = cluster.connect_client(host="y")


def evaluate_guarded(client, source):
    return client.evaluate_source(
        f"(guard (raised ((node-down-error? raised) 'node-down)) {source})")


with cluster.partition_hosts("cx", "aby"):
    check_equal("the minority's join", "node-down",
                evaluate_guarded(minority_client, "(group-join! 'positions)"))
    check_equal("the majority's member count", "1", evaluate_guarded(
        majority_client, "(group-join! 'prices) (length (group-members 'prices))"))
    check_equal("the minority's lookup", "node-down",
                evaluate_guarded(minority_client, "(group-members 'prices)"))
