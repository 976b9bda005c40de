// The allow-list of built-in procedures. One that is missing here only keeps a loop scalar.
#include "loops/fallback/builtin_access.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <sstream>

namespace alate::loops {
namespace {

using enum BuiltinAccess;
using AccessTable = boost::unordered_flat_map<const Builtin*, BuiltinAccess>;

struct AccessGroup {
  BuiltinAccess access;
  const char* names;  ///< Separated by spaces. `@` stands for each tag of a numeric vector.
};

constexpr AccessGroup kAccessGroups[] = {
    {kReadsArguments,
     "+ * - / = < > <= >= min max number? complex? real? rational? integer? exact-integer? exact? "
     "inexact? nan? infinite? finite? zero? positive? negative? abs square floor ceiling truncate "
     "round numerator denominator exact inexact inexact->exact exact->inexact sqrt expt exp log "
     "sin cos tan asin acos atan number->string string->number odd? even? quotient remainder "
     "modulo truncate-quotient truncate-remainder truncate/ floor-quotient floor-remainder floor/ "
     "gcd lcm exact-integer-sqrt bitwise-and bitwise-ior bitwise-xor bitwise-not arithmetic-shift "
     "bit-count integer-length normal-cdf normal-quantile make-rng rng? sobol-points "
     "%matrix-block-size %plain-float? "
     "date-add-days days-between year-fraction"},
    {kReadsArguments,
     "char? char->integer integer->char char-alphabetic? char-numeric? char-whitespace? "
     "char-upper-case? char-lower-case? digit-value char-upcase char-downcase char-foldcase char=? "
     "char<? char>? char<=? char>=? char-ci=? char-ci<? char-ci>? char-ci<=? char-ci>=? string? "
     "make-string string string-length string-ref substring string-copy string-append "
     "string-concatenate string->list list->string string->vector vector->string string->utf8 "
     "utf8->string string-upcase string-downcase string-foldcase string=? string<? string>? "
     "string<=? string>=? string-ci=? string-ci<? string-ci>? string-ci<=? string-ci>=? "
     "string-null? string-prefix? string-suffix? string-contains string-join string-split "
     "string-trim string-trim-left string-trim-right string-pad string-pad-right string-hash "
     "symbol? symbol=? symbol->string string->symbol symbol-append"},
    {kReadsArguments,
     "eq? eqv? not boolean? boolean=? procedure? cons car cdr pair? null? list? circular-list? "
     "%check-finite-list list cons* make-list iota length last-pair list-copy append reverse "
     "append-reverse take drop list-tail list-ref memq memv assq assv %get-cars %get-cdrs vector? "
     "make-vector vector vector-length vector-ref vector-copy vector-append vector->list "
     "list->vector bytevector? make-bytevector bytevector bytevector-length bytevector-u8-ref "
     "bytevector-copy bytevector-append bytevector->list list->bytevector @vector? make-@vector "
     "@vector @vector-length @vector-ref"},
    {kReadsArguments,
     "hash-table? hash-table-size hash-table-keys hash-table-values hash-table->alist "
     "hash-table-equivalence-function hash-table-hash-function %make-hash-table "
     "hash-table-copy %hash-table-copy-entries %make-record %record? %unqualified-record? values "
     "%values->list "
     "%values-ref promise? %make-promise %promise-state %parameter-key %parameter-converter "
     "%make-holder %holder-ref box box? %unshared-variable? %shared-cell? %require-cell "
     "%join-reads %find-original-continuation frozen? error-object? error?"},
    {kReadsNumbers,
     "mean variance standard-deviation quantile median tail-mean expected-shortfall dot-product "
     "%subtract-mean %find-root @vector-copy @vector-append @vector->list list->@vector "
     "@vector->vector vector->@vector"},
    {kPacksNumbers, "%pack-curve"},
    {kReadsGraph,
     "%format vector-concatenate %count-nans %linear-solve %copy-matrix-columns %singular-factor? "
     "%collect-list-rows %make-row-reducer %make-eigen-solver %symmetric-eigen"},
    {kComparesKey, "equal? %member %assoc hash %hash-table-ref"},
    {kReadsCell, "unbox %variable-ref %variable-load"},
    {kWatchesFlags, "%start-nan-watch! %is-nan-watch-clear?"},
    {kWritesArgument,
     "set-car! set-cdr! vector-set! vector-copy! vector-fill! @vector-set! @vector-copy! "
     "@vector-fill! bytevector-u8-set! bytevector-copy! bytevector-fill! string-set! string-copy! "
     "string-fill! set-box! %variable-set! %clear-box-read-flag %clear-variable-read-flag "
     "%set-promise-state! rng-uniform! rng-normal! %rng-fixnum! %sort-or-split-numbers!"},
    {kWritesGraph,
     "%multiply-float-rows! %add-matrix-product! %add-symmetric-product! %factor-cholesky-panel! "
     "%advance-row-reducer! %advance-eigen-solver!"},
    {kWritesTable, "%hash-table-set! %hash-table-delete!"},
};

void add_builtins(AccessTable& table, const std::string& name, BuiltinAccess access) {
  const size_t position = name.find('@');
  if (position == std::string::npos) {
    if (const Builtin* builtin = find_builtin(name)) table.emplace(builtin, access);
    return;
  }
  for (const char* tag : {"u8", "s8", "u16", "s16", "u32", "s32", "u64", "s64", "f32", "f64"})
    add_builtins(table, std::string(name).replace(position, 1, tag), access);
}

}  // namespace

BuiltinAccess get_builtin_access(const Builtin& builtin) {
  static const AccessTable* const table = [] {
    auto* result = new AccessTable;
    for (const AccessGroup& group : kAccessGroups) {
      std::istringstream names(group.names);
      for (std::string name; names >> name;) add_builtins(*result, name, group.access);
    }
    return result;
  }();
  const auto found = table->find(&builtin);
  return found == table->end() ? kUnknown : found->second;
}

}  // namespace alate::loops
