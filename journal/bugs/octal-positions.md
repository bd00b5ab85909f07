# Positions and fences with leading zeros are read as octal

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** `read --from 00000100` began at 64, `append --expect-tail 00000200` landed at 128, and after `--fence 00000100` fence 99 still landed.
- **Cause.** pflag parses integers as Go source does.
- **Fix.** [Every integer flag](../../cli/decimal.go) of every command takes only decimal numbers. A config file or the environment still refuses a leading zero, since YAML may mean octal by it.
- **Tests.** `TestEveryIntegerFlagIsDecimal` walks all the commands.
