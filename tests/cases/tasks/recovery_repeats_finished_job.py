# A job that ended while the recovered machine was stopped neither fails nor repeats its effect
# before a machine with its outcome follows. An unfinished one starts again once every machine has
# followed or is decommissioned. The control recovers the machine that ran last.
# case: timeout=240 severity=1
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, run_alate, wait_until


def recover_machine(machine: str, *options: str) -> None:
    result = run_alate("cluster", "recover", "--dir", cluster._directories[machine], *options)
    check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)
    cluster.start_machines(machine)


cluster = Cluster("abc", has_namespaces=True)
cluster.drain_node("a0")  # So the jobs run on the other machines.
early_path, late_path = TEMPORARY_DIRECTORY / "early", TEMPORARY_DIRECTORY / "late"
cluster.connect_client().run_setup(f"""
  (define (wait-for-dataset name) (do () ((member name (datasets))) (sleep 0.1)))
  (define (create-file path) (close-port (open-output-file path)))
  (job-submit 'early (lambda () (create-file "{early_path}") (wait-for-dataset 'first) 1))
  (job-submit 'late (lambda () (wait-for-dataset 'first) (create-file "{late_path}") 2))
  (job-submit 'unfinished (lambda () (wait-for-dataset 'second) 3))""")
check_equal("the effect has begun", True, wait_until(early_path.exists, 30))
cluster.run_command("undrain", "a0")
cluster.drain_node("a0")  # Waits until its catalog has the jobs.
cluster.stop_machines("a")
cluster.connect_client().run_setup(
    "(dataset-put! 'first #t) (job-result 'early) (job-result 'late) (sleep 2)")
cluster.stop_machines("bc")
late_path.unlink()

recovered, follower = "ba" if IS_CONTROL else "ab"
recover_machine(recovered)
client = cluster.connect_client()
client.run_setup("""
  (dataset-put! 'first #t) (dataset-put! 'second #t)
  (job-result (job-submit 'new (lambda () 4)))""")
if not IS_CONTROL:
    output = client.evaluate_source("(capture-error (job-result 'early))", 60)
    check_equal(f"whether {output} names the machines", True, "machines: b, c" in output)
recover_machine(follower, "--follow")
check_equal("exit status of decommission", 0, cluster.run_command("decommission", "c").returncode)
RESULTS = "(capture-error (map job-result '(early late unfinished)))"
wait_until(lambda: client.evaluate_source(RESULTS) == "(1 2 3)", 30)
check_equal("results", "(1 2 3)", client.evaluate_source(RESULTS))
check_equal("whether the effect was repeated", False, late_path.exists())
