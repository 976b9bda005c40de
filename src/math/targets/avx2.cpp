#include "math/targets/target.h"

namespace alate::math {

constinit const Target kAvx2Target = Target::instantiate<InstructionSet::kAvx2>();

}  // namespace alate::math
