# `--index ""` meant server 0, and `--index 010` server 8

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With an unset shell variable, `check-stop` approved and `server replace` replaced server 0.

**Cause.** CLI11 converts an empty value to 0, and parses integers with base 0. It also turns an empty value into an absent option, so `server replace --address ""` replaced the server by a spare.

**Fix.** `AddOptionRules` walks all commands: a number is decimal and not negative, and no long option takes an empty value.

**Tests.** `test_numbers_are_decimal`, `test_empty_and_malformed_option_values_are_refused`. **Cost.** Hexadecimal and octal values are gone.
