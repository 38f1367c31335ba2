package org.evenmatch.base;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a test that shows an open bug, which the README lists. The test runs, and must fail at the
 * named assertion. Any other failure, or a pass, fails the build.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssue.ExpectFailure.class)
public @interface KnownIssue {
  /** The bug, in a few words. */
  String value();

  /** The description that the failing assertion has from AssertJ's {@code as}. */
  String failsAt();

  /** Turns the expected failure into a pass, and a pass into a failure. */
  final class ExpectFailure implements InvocationInterceptor {
    @Override
    public void interceptTestTemplateMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
        throws Throwable {
      interceptTestMethod(test, call, context);
    }

    @Override
    public void interceptTestMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
        throws Throwable {
      KnownIssue issue = call.getExecutable().getAnnotation(KnownIssue.class);
      try {
        test.proceed();
      } catch (AssertionError failure) {
        if (!String.valueOf(failure.getMessage()).startsWith("[" + issue.failsAt() + "]")) {
          throw failure;
        }
        System.out.println("Failed as expected: " + issue.value());
        return;
      }
      throw new AssertionError(
          "passes now; remove its marker and its known issue: " + issue.value());
    }
  }
}
