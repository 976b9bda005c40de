#pragma once

#include "process/accounting/account.h"

namespace alate {

/// Whether reserve_file_descriptor would succeed now.
bool has_free_file_descriptor(Account& account);

/// Counts one open file for `account` until the result is destroyed. Throws a limit error if the
/// account already has as many as remain for all accounts. Thread-safe.
std::shared_ptr<void> reserve_file_descriptor(Account& account);

}  // namespace alate
