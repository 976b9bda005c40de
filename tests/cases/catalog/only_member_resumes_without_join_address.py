# The only member of a catalog restarts with a --join address at which no machine runs. It names
# that address, and continues with its data after `cluster resume`. The control has no such address.
# case: timeout=90 severity=3
from harness import IS_CONTROL, Cluster, check_condition, check_equal

cluster = Cluster("a", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'rate 1)")
own_address = cluster._get_addresses("a")
unused_address = f"{cluster._hosts['y'][0]}:{cluster._ports['a']}"
cluster.stop_machines("a")
join_addresses = [own_address] if IS_CONTROL else [own_address, unused_address]
cluster.start_machines("a", options=["--join", ",".join(join_addresses)])
if not IS_CONTROL:
    output = cluster.run_command("eval", "(dataset-put! 'fee 2)").stdout
    check_condition(f"`alate cluster resume {unused_address}`" in output,
                    f"an error that names {unused_address}", output)
    cluster.resume_catalog([unused_address])
check_equal("the datasets", "(1 2)", cluster.connect_client().evaluate_source(
    "(begin (dataset-put! 'fee 2) (map dataset-ref '(rate fee)))"))
