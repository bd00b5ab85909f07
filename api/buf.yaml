version: v2
lint:
  use: [STANDARD]
  except:
    # The enums are nested in their messages, and their values are the JSON API's error codes.
    - ENUM_VALUE_PREFIX
    # The services are Log, Admin and Access, as etcd's are KV and Watch.
    - SERVICE_SUFFIX
  ignore_only:
    # Every call that reports a long task's progress answers with the same message.
    RPC_REQUEST_RESPONSE_UNIQUE: [switchyard/v1/admin.proto]
    RPC_RESPONSE_STANDARD_NAME: [switchyard/v1/admin.proto]
breaking:
  use: [FILE]
