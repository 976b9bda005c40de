# Jobs that ended while the recovered machine was stopped have their outcome, result and log once a
# machine that saw them end follows the recovery. That machine was decommissioned as lost, so the
# recovered cluster has failed the job with an effect, and started the other again.
# The control recovers the machine that ran last.
# case: timeout=210 severity=1
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, run_alate, wait_until


def recover_machine(machine: str, *options: str) -> None:
    result = run_alate("cluster", "recover", "--dir", cluster._directories[machine], *options)
    check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)
    cluster.start_machines(machine)


def wait_for_output(source: str, expected: str) -> None:
    client = cluster.connect_client()
    wait_until(lambda: client.evaluate_source(source) == expected, 30)
    check_equal(source, expected, client.evaluate_source(source))


cluster = Cluster("abc", has_namespaces=True)
cluster.drain_node("a0")  # So the jobs run on the other machines.
effect_path = TEMPORARY_DIRECTORY / "effects"
client = cluster.connect_client()
client.run_setup(f"""
  (define (finish-job table)
    (do () ((pair? (datasets))) (sleep 0.1))
    (display (make-string 3000 #\\x))
    (cdr table))
  (let ((table (iota 3001)))
    (job-submit 'pure (lambda () (finish-job table))))
  (job-submit 'effect (lambda ()
                        (close-port (open-output-file "{effect_path}"))
                        (finish-job (iota 3001))))""")
check_equal("the effect has begun", True, wait_until(effect_path.exists, 30))
cluster.run_command("undrain", "a0")
cluster.drain_node("a0")  # Waits until its catalog has both jobs.
cluster.stop_machines("a")
cluster.connect_client().run_setup("""
  (dataset-put! 'gate #t) (job-result 'pure) (job-result 'effect) (sleep 2)
  (dataset-drop! 'gate)""")
cluster.stop_machines("bc")

recovered, follower = "ba" if IS_CONTROL else "ab"
recover_machine(recovered)
if not IS_CONTROL:
    for machine in "bc":
        result = cluster.run_command("decommission", machine)
        check_equal(f"exit status of decommission ({result.stdout})", 0, result.returncode)
    wait_for_output("(map (lambda (name) (cdr (assq 'state (job-status name)))) '(pure effect))",
                    "(running failed)")
recover_machine(follower, "--follow")
SUMMARY = """
  (map (lambda (name)
         (capture-error (list (length (job-result name 1)) (string-length (job-log name)))))
       '(pure effect))"""
wait_for_output(SUMMARY, "((3000 3000) (3000 3000))")
cluster.stop_machines(follower + recovered)
cluster.start_machines(recovered + follower)
wait_for_output(SUMMARY, "((3000 3000) (3000 3000))")
