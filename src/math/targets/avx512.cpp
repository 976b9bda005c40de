#include "math/targets/target.h"

namespace alate::math {

constinit const Target kAvx512Target = Target::instantiate<InstructionSet::kAvx512>();

}  // namespace alate::math
