# Dotted keys on several lines still crashed the parser

**Found by** an independent model-run test of the core: 100 nested lines with 9,000 dots each gave SIGSEGV.

**Cause.** The limit of dotted-key-crashes-parser.md applied to each line, but arrays nest across lines.

**Fix.** It applies to all dots of the file outside strings and comments. The parser limits every other kind of nesting itself, so this bounds the depth.
`mendfs status` now refuses that file and names line 2.

**Tests.** `RefusesDottedKeysThatNestOverSeveralLines`, `CountsNoDotsInStringsAndComments`.

**Cost.** The check must know TOML's four kinds of strings. A line can again list any number of addresses.
