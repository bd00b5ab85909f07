/**
 * A client for Switchyard, a shared ordered log. Begin with {@link io.github.switchyardlog.Client}.
 *
 * <p>The package {@code io.github.switchyardlog.v1} has the API's generated messages and stubs.
 */
package io.github.switchyardlog;
