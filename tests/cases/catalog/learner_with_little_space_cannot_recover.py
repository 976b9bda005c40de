# With two machines, puts and jobs survive the loss of the voter just after the learner has
# restarted from a crash with 50 MiB of free space. The control has 400 MiB.
# case: timeout=120 severity=1
from harness import IS_CONTROL
from learner_recovery import check_learner_recovery

check_learner_recovery((400 if IS_CONTROL else 50) << 20)
